# The baseline

Speed is compared with 184e464, "Bound the fibers of a tree survey over all its threads". It was the head when the measuring
began, and `./dev demo` passes on it. Its parent could not finish `simfs diff` on 32 cores. Each part had been tuned as it was
built, so this is no naive first version.

Its figures, with their commands and ranges, are in [figures-before-0.5.0.md](figures-before-0.5.0.md). The newer commit's benchmark scripts ran
both commits' programs.
