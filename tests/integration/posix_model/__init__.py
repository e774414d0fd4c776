"""A model test of POSIX semantics, in which a local file system is the model."""
