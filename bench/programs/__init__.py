"""Real programs, run on a mount and compared with a local disk."""
