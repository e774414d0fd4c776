"""Writes a simulation's output in steps. The argument is the path of the HDF5 file."""

import sys

import h5py
import numpy

STEP_COUNT = 100
GRID_SHAPE = (256, 256)


def main() -> None:
    generator = numpy.random.default_rng(1)
    with h5py.File(sys.argv[1], "w") as file:
        field = file.create_dataset("field", (0, *GRID_SHAPE), "f8", maxshape=(None, *GRID_SHAPE),
                                    chunks=(4, 64, 64), fletcher32=True, track_times=False)
        for step in range(STEP_COUNT):
            field.resize(step + 1, axis=0)
            field[step] = generator.random(GRID_SHAPE)
            particles = file.create_dataset(f"steps/{step}", data=generator.integers(0, 99, 5000),
                                            compression="gzip", track_times=False)
            particles.attrs["step"] = step
            file.flush()


if __name__ == "__main__":
    main()
