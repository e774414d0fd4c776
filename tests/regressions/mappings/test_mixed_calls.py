"""A seeded model test: one thread mixes blocking, AIO and io_uring calls, a shared mapping and
append flags. Each result and the final bytes must equal those on a local file system."""

import mmap
import os
import random
from dataclasses import dataclass

import pytest

from harness.history.async_queues import QUEUE_TYPES, get_queue
from harness.history.system_calls import RWF_NOAPPEND
from harness.kernel import HAS_NOAPPEND_FLAG, HAS_SHARED_MAPPINGS
from support import KIB, MIB, make_depot_option

pytestmark = pytest.mark.skipif(not HAS_SHARED_MAPPINGS, reason="needs shared mappings")

STEP_COUNT = 400
REGION_SIZE = 256 * KIB  # `log` starts with two regions, and `mapped` has one
OPEN_FLAGS = [append_flag | other_flag for append_flag in (0, os.O_APPEND)
              for other_flag in (0, os.O_DIRECT, os.O_DSYNC)]


@dataclass
class Call:
    kind: str  # "read", "overwrite" or "append"
    open_flags: int
    offset: int
    length: int

    def get_flags(self):
        if self.open_flags & os.O_APPEND:
            return RWF_NOAPPEND if self.kind == "overwrite" else 0
        return os.RWF_APPEND if self.kind == "append" else 0


@dataclass
class Step:
    """`blocking` and a store to the mapping run while `asynchronous` is in flight."""

    interface: str
    asynchronous: Call
    blocking: Call
    uses_mapping: bool  # as the buffer of `blocking`
    uses_position: bool
    content_seed: int


def draw_step(generator):
    """Returns calls whose results do not depend on their order, often with equal arguments."""
    def draw_call():
        length = generator.choice((10, 4 * KIB, 5000, REGION_SIZE))
        return Call(generator.choice(("read", "overwrite", "append")), generator.choice(OPEN_FLAGS),
                    generator.randint(0, REGION_SIZE - length), length)

    first, second = draw_call(), draw_call()
    if first.kind == "overwrite":
        first.open_flags &= ~os.O_APPEND  # K17: an asynchronous RWF_NOAPPEND is refused.
    if generator.random() < 0.7:
        second = Call(second.kind, first.open_flags, first.offset, first.length)
    if first.kind == second.kind == "append":
        first.kind = "read"
    if second.kind == "overwrite" and not HAS_NOAPPEND_FLAG:
        second.open_flags &= ~os.O_APPEND
    if {first.kind, second.kind} in ({"overwrite"}, {"overwrite", "read"}):
        second.offset += REGION_SIZE
    uses_mapping = generator.random() < 0.5
    for call in [first] if uses_mapping else [first, second]:
        if call.kind == "append" and generator.random() < 0.03:
            call.length = generator.randint(MIB, 3 * MIB)
    return Step(generator.choice(list(QUEUE_TYPES)), first, second, uses_mapping,
                generator.random() < 0.5, generator.getrandbits(32))


class Files:
    def __init__(self, directory, ignored_flags):
        generator = random.Random(0)
        (directory / "log").write_bytes(generator.randbytes(2 * REGION_SIZE))
        (directory / "mapped").write_bytes(generator.randbytes(REGION_SIZE))
        self.descriptors = {flags: os.open(directory / "log", os.O_RDWR | flags & ~ignored_flags)
                            for flags in OPEN_FLAGS}
        self.mapping = mmap.mmap(os.open(directory / "mapped", os.O_RDWR), REGION_SIZE)

    def run_step(self, step):
        """Returns the results of both calls, the size of `log` and the mapped bytes."""
        generator = random.Random(step.content_seed)
        first, second = step.asynchronous, step.blocking
        data = bytearray(generator.randbytes(first.length))
        buffer = (memoryview(self.mapping)[:second.length] if step.uses_mapping
                  else bytearray(generator.randbytes(second.length)))
        descriptor = self.descriptors[second.open_flags]
        os.lseek(descriptor, second.offset, os.SEEK_SET)
        transfer = os.preadv if second.kind == "read" else os.pwritev
        with get_queue(step.interface).start_transfer(
                first.kind != "read", self.descriptors[first.open_flags], data, first.offset,
                first.get_flags()):
            count = transfer(descriptor, [buffer], -1 if step.uses_position else second.offset,
                             second.get_flags())
            self.mapping[:8] = generator.randbytes(8)
        return {"asynchronous": data, "blocking": (count, bytes(buffer)),
                "size": os.lseek(descriptor, 0, os.SEEK_END), "mapped": self.mapping[:]}


@pytest.mark.parametrize("seed", range(4))
def test_mixed_calls_match_a_local_file_system(cluster, seed):
    cluster.create("--no-throttle", make_depot_option(4), mount_count=2)
    # A local file system has alignment rules for O_DIRECT.
    model = Files(cluster.directory, os.O_DIRECT | os.O_DSYNC)
    files = Files(cluster.mounts[0], 0)
    generator = random.Random(seed)
    for index in range(STEP_COUNT):
        step = draw_step(generator)
        expected, actual = model.run_step(step), files.run_step(step)
        differences = [key for key in expected if expected[key] != actual[key]]
        assert not differences, f"{seed=}, {index=}, {step}"
    files.mapping.flush()
    os.fsync(files.descriptors[0])
    assert [name for name in ("log", "mapped") if (cluster.mounts[1] / name).read_bytes()
            != (cluster.directory / name).read_bytes()] == []
