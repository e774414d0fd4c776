"""Drives local exnode clusters for tests and benchmarks, through the command line only."""
