# A project's root left its project when it returned from the trash

**Symptom.** After `rm -r` of a project's root and `exnode trash restore`, the tree was charged to no project, and the quota no longer applied.

**Cause.** An inode without a name joins the project of the directory that it is restored into. For a root, that is the enclosing project, and each restored child followed its parent.

**Fix.** The root's shard records that the directory is a root, until the project is deleted. Such a directory keeps its project.

**Test.** `test_tree_from_the_trash_stays_in_its_project` in `tests/integration/test_projects.py`. The fault was found by reading the code, and no release has it.
