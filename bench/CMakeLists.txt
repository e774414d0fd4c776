# Benchmark executables.
