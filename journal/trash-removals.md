# What one removal is

## Problem

A restore of a directory mixed all names that it had ever lost ([SU1](bugs/SU1-restore-mixed-removals.md)). `rm -r` reaches the file system only as single calls, so nothing says which belong together.

## Options

Only the chosen option was built. The others were rejected by reasoning, and have no measurements.

| Option | Result |
|---|---|
| A gap in time | A commit just before `rm -r` has no gap, and an outage during it has one |
| The process | Right for `rm` and `find -delete`. A Python program that commits and then calls `rmtree` gets its journal back |
| The process, until it creates a name | The journal's removal comes after its creation, and a thread that writes elsewhere splits a tree |
| The process, with a pass for each directory that its next listing ends | Go's `RemoveAll` lists again after each batch, and would be split |
| **The same, but a listing within 5 s continues a pass that follows a listing and has seen no new name** | Chosen |

A wrong split leaves names in the trash, which the restore reports. A wrong merge corrupts a tree silently, so each doubt ends the pass.

The first design kept nothing in a restored directory. A repeated restore then saw one remaining removal, the journal's, and restored it. So the directory keeps its last removal, and earlier entries
need `--removal`.

The first version counted any process's listing, so an `ls` between a job's commit and its `rmtree` hid the journal's creation ([NT3](bugs/NT1-restores-after-the-first-fix.md)).

## What remains

- A tree that returns into a directory which has none of its names, but others, mixes both. No rule can tell whether those belong together.
- Below a directory that was never removed, a single removal is restored even if it is a program's own, unless it has a name twice.
