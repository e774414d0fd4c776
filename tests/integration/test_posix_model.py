"""Seeded random system calls by several users on two mounts, during migration.

Every result and errno value must equal that of a local directory. For a longer search, set
EXNODE_MODEL_SEEDS (such as 100-199) and EXNODE_MODEL_STEPS.
"""

import os
import random
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.migration_loop import keep_migrating
from posix_model.actor import Actor, ActorProcess
from posix_model.operations import USERS, describe_bytes, describe_status, describe_xattrs
from support import needs_root

FIRST_SEED, LAST_SEED = map(int, os.environ.get("EXNODE_MODEL_SEEDS", "1-3").split("-"))
STEP_COUNT = int(os.environ.get("EXNODE_MODEL_STEPS", 3000))
MOUNT_SWITCH_PROBABILITY = 0.2

pytestmark = needs_root


@pytest.fixture
def local_root():
    with tempfile.TemporaryDirectory(prefix="exnode-model-") as directory:
        yield Path(directory)


def describe_tree(root):
    description = {}
    for directory, directory_names, file_names in os.walk(root):
        for path in (Path(directory, name) for name in directory_names + file_names):
            details = os.readlink(path) if path.is_symlink() else (
                describe_xattrs(path), path.is_file() and describe_bytes(path.read_bytes()))
            description[str(path.relative_to(root))] = describe_status(path.lstat()), details
    return description


def run_steps(generator, actors_by_mount):
    """Unsynced bytes stay in play until the next step is on another mount (P2)."""
    def check_call(actor, method, *arguments):
        description, actual, expected = actor.call_method(method, *arguments)
        history.append(f"{actor.name}: {description} -> {expected}")
        if actual != expected:
            print(*history, sep="\n")
        assert actual == expected, f"{actor.name}: {description}"

    history = []
    actors = actors_by_mount[0]
    for step in range(STEP_COUNT):
        check_call(generator.choice(actors), Actor.run_step, generator.getrandbits(64))
        if generator.random() < MOUNT_SWITCH_PROBABILITY or step == STEP_COUNT - 1:
            for actor in actors:
                check_call(actor, Actor.sync_files)
            actors = generator.choice([other for other in actors_by_mount if other is not actors])


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_two_mounts_behave_like_one_local_directory(directories, local_root, seed):
    for root in directories[0], local_root:
        root.chmod(0o777)
    with ExitStack() as stack:
        actors_by_mount = [[stack.enter_context(ActorProcess(user, root, local_root))
                            for user in USERS] for root in directories]
        with keep_migrating(directories[0]):
            run_steps(random.Random(seed), actors_by_mount)
    for root in directories:
        assert describe_tree(root) == describe_tree(local_root)
