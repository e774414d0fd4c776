# ZM1: `migrate` read a path in brackets as a list

**Found by:** an independent model-run test of the users' commands.

**How it showed:** `exnode migrate --wait -- "[2024]"` migrated the file `2024`, left `[2024]` alone, and exited
with 0. `[]` and `++` were dropped, and `migrate a -- b` was a usage error.

**Cause:** CLI11 splits bracketed values of a repeatable option, takes `++` as the end of a subcommand, and ends
a subcommand at `--` once it has its required arguments. None of that can be switched off for a list of paths.

**Fix:** Such arguments, and all after `--`, get a NUL prefix before parsing, which every option removes.

**Test:** `test_paths_are_literal` in `tests/regressions/jobs/test_command_input.py`.

**Cost:** `--` can no longer be an option's separate value.
