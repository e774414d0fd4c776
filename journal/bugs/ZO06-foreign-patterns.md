# ZO6: patterns in other tools' syntax silently matched nothing

**Found by:** an independent model-run test of rule files.

**How it showed:** An exclusion with `pattern = "*.{h5,nc}"`, `"*.h5, *.nc"` or `directory = "/p0/**"` was accepted,
and a later rule moved the files.

**Cause:** `fnmatch` takes braces and commas literally, and `**` as `*`.

**Fix:** `rules apply` refuses them, and names the right form. `directory = "/p0/*"` stays valid, as the released
manual allows it and `/home/*` is a real use; the manual now says that it omits the directory's own files.

The first fix was too narrow: a retest got `*.h5 *.nc` and `a|b` past it. Lists with spaces, semicolons, colons or
bars, ranges in braces, regular expressions and negations are now refused too. A space alone is not refused, because
`report *.pdf` is a real pattern. That left `core* tmp*`, `*.h5 core` and `a.txt b.txt`, which a third step refuses:
both words have a wildcard or an extension, or the first has both. `core tmp*` cannot be told from `report 20*`, and means one name.
That step at first refused `*Annual Report*` too (WA2, from an independent model-run retest), so one wildcard must now touch the space.

**Test:** `test_patterns_of_other_tools_are_refused` and `test_other_lists_and_regular_expressions_are_refused` in
`tests/regressions/jobs/test_rule_directories.py`.

**Cost:** A name with such a character needs brackets or a backslash.
