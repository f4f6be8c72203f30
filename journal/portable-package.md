# One package for the systems that HPC sites have

**The problem.** Lustre's clients mostly run RHEL, Rocky or Alma 8 and 9. In a root with glibc 2.28, release 0.4.0 did not start: it needed 30 of Debian's libraries, and 15 of its own symbols needed a glibc of up to 2.36.
[The kernel](older-kernels.md) was a second obstacle.

| Way | Result |
|---|---|
| Bundle Debian's glibc and its loader | Tried. Every job died, since jobs are started as `/proc/self/exe`, which was then the loader. A fixed path for the loader rules out a module tree. |
| Link everything statically | Not built. A static glibc cannot load another release's NSS modules, so LDAP names would fail. Debian has no archive of libmount either. |
| Compile again against an old sysroot | Not built. It would double the compiling in CI, and ship code that the other tests never ran. |
| **Link the same objects again, against conda-forge's glibc 2.28** | Works from any folder. Two small files are compiled: 13 symbols that the old glibc lacks, and fmt and toml++ from their headers. |

A call that is too new now fails the link, so nobody can add one unnoticed. Debian's archives go into the programs. libcurl, OpenSSL, libmount and libstdc++ come from conda-forge and lie beside them: 20 files with what they need.
Each package has 28 MB. Unpacked, 33 MB are ICU's data, which libcurl needs for cookies that Sheaf never takes. An older libcurl would not need it, but these libraries face the network, so their releases are not pinned.

**What it costs a build.** With optimisation across files, the second link and the packing take about five minutes of CPU, beside about 45 for building the programs. The hope was that the linker's cache of the first link would serve the second.
It does not: the first left 428 entries, and the second added 341. The two export different symbols of the C++ library, which is the likely cause. Keeping fmt and toml++ out of that optimisation did not mend it. So the two links run side by side.

## Traps

- **conda-forge writes the folder that it installs to into OpenSSL, libcurl and Kerberos,** which load settings and modules from there. Built in `/tmp/x` or in a home, the package would let whoever makes that folder
  on the site's machine run code as root. The trial set the prefix to `/etc/sheaf`, but a site may well give that folder to its backup account. It is now `/proc/none`, which nobody can make.
  One test reads the paths out of the libraries, and another traces every path that a command over TLS looks at.
- conda-forge's libraries came writable by their group, and the first tarball kept that.
- A bundled libcurl knows no file of certificates, so every `https` failed. Sheaf looks in four usual places.
- libcurl 8.23 needs `CURLMOPT_QUICK_EXIT` too, or a silent name server holds the process up again. Debian's headers lack it, so it is set by its number.
- On a cluster, `LD_LIBRARY_PATH` is full of other modules. An RPATH comes before it, and a RUNPATH, the linker's default, after it.
- With OpenSSL's settings asking for FIPS, `RAND_bytes` failed, which broke an invariant. Random bytes now come from `getrandom`. An unencrypted repository needs no scrypt and met a second such check, at the first HMAC.
- systemd looks for a program only below `/usr`, and has no specifier for a unit's own folder before release 251. A `PATH` in the unit would be lost to the site's environment file, so a script writes the tree's path into the units.

## Two libraries fewer

prometheus-cpp and ISA-L served one call each, and have no static build. The first also differs between Debian and conda-forge, so its users would have had to be compiled again.
The text format is 20 lines. The server, 80 lines on Sheaf's own sockets, now answers 500 where the library gave an empty page with 200.

ISA-L computed the CRC32C of uploads. On 1 MiB in the cache, on one busy Xeon core, in three rounds:

| | GB/s |
|---|---|
| ISA-L | 45.6, 52.9, 43.4 |
| ipsec-mb's CRC for SCTP, which is linked already | 46.0, 43.4, 49.1, but it gives another sum. SCTP's polynomial is the same, so this was the first guess. |
| Boost.CRC, a table | 0.3 each time. It is kept for processors without the instruction, and as the test's witness. |
| The processor's instruction | 6.7, 6.6, 6.7 |
| **The same in three lanes** | 18.1, 17.6, 18.5 |

Debian 12's Abseil has no CRC. The change costs 0.03 s of CPU for each GB that goes to S3. The code for Arm has not been run.
