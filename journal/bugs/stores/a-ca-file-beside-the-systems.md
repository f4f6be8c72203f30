# A CA file did not replace the system's authorities

**Found by** a tester who held Sheaf against libcurl's documents. With `AWS_CA_BUNDLE`, `SHEAF_ETCD_CACERT` or `SSL_CERT_FILE` set, a server whose
certificate came from any authority in `/etc/ssl/certs` was still accepted, and got the passwords and tokens.

**Cause.** libcurl trusts the directory that it was built with as well as the file.

**Fix.** Whenever a file is given, `CURLOPT_CAPATH` is cleared.

**A wrong test.** The first one passed on the old code. Both of its certificates had one subject, so OpenSSL found the file's and never looked in the directory.

**Cost.** A site whose file lacks an authority that it relied on must add it.

**Test.** `test_a_server_that_only_the_system_trusts_is_refused`.
