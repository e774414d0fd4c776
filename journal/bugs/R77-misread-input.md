# R77: command input was misread

## Found by

An independent model-run test of commands, jobs and rules.

## How it showed

An `exclude` rule through a symbolic link matched nothing. `010` meant 8. An unknown staging tier was
accepted. Output to a full device exited with 0. The policy attribute refused `Archive`.

## Cause

Only a path's last component was tested. CLI11 parses integers with base detection. Nothing checked the tier
or flushed the output, and only the command ignored letter case.

## Fix

A link in the literal part of a rule's directory, and an unknown staging tier, are refused. Every integer
option is decimal. A failed flush exits with 1. One lookup of policy names serves all callers.

## Test

`tests/regressions/jobs/test_rule_directories.py`, `test_command_input.py`.

## Cost

Hexadecimal integers are refused. A link behind a pattern, or one that is made later, is not detected.
