"""One MPI rank of a shared-file write. The arguments are the file's path on each mount."""

import random
import sys

from mpi4py import MPI

BLOCK_SIZE = 47_001  # Unaligned, so that neighboring ranks share pages.
ROUND_COUNT = 200


def generate_block(index: int) -> bytes:
    return random.Random(index).randbytes(BLOCK_SIZE)


def main() -> None:
    world = MPI.COMM_WORLD
    paths = sys.argv[1:]
    file = MPI.File.Open(world, paths[world.rank % len(paths)], MPI.MODE_RDWR | MPI.MODE_CREATE)
    for round_index in range(ROUND_COUNT):
        index = round_index * world.size + world.rank
        write = file.Write_at_all if round_index % 2 else file.Write_at
        write(index * BLOCK_SIZE, generate_block(index))
    # The sequence that the MPI standard requires before a rank reads another's bytes.
    file.Sync()
    world.Barrier()
    file.Sync()
    block = bytearray(BLOCK_SIZE)
    for index in range((world.rank + 1) % world.size, ROUND_COUNT * world.size, world.size):
        file.Read_at(index * BLOCK_SIZE, block)
        if block != generate_block(index):
            print(f"rank {world.rank} read wrong bytes in block {index}", file=sys.stderr)
            world.Abort(1)
    file.Close()


if __name__ == "__main__":
    main()
