# Three things about S3 that other tools took and Sheaf did not

All three were found by staging other backup tools' public bug reports against release 0.4.0.

**The top element.** rclone 1.73 answers the start of an upload with `<InitiateMultipartUpload>`, where AWS has `<InitiateMultipartUploadResult>`. `init` failed with "the server's answer is not S3's".
The name was checked so that a filter's web page, sent with status 200, could not pass for a finished upload. So to take any name would be wrong, and to add rclone's would serve one server.
Now each request has a child that marks its answer, such as `UploadId` or `ETag`, and any top element but `Error` will do with it. `Error` must be left out, since `NoSuchUpload` can have an `UploadId` too.
A quiet deletion is answered with no child at all, so there the name must begin with `Delete`.

**Profiles.** The AWS tools keep `addressing_style` indented under `s3 =`, and the parser skipped every indented line. Its test asked for `path`, which is the default, and so passed.
botocore's `configloader.py` showed more of the kind: `[profile default]`, a name in quotes, and `~` in `AWS_CONFIG_FILE`. All are read now, and so is `AWS_DEFAULT_PROFILE`.

**`no_proxy`.** libcurl 7.88 knows neither `*.domain` nor `host:port`. Requests went to the site's proxy, and its 403 was given as the store's. A proxy that lets them through would carry the whole backup.

| Option | |
|---|---|
| Rewrite the variable for libcurl | It has no form for a port, and Sheaf would still not know which way a request went |
| Ask libcurl afterwards | Debian 12's release cannot tell |
| **Decide in `store/http/proxy.cpp`, and tell libcurl** | One answer for both builds' libcurl, and errors can name the proxy |

`HTTP_PROXY` in capitals is still not read, as in curl. To begin now would send a working site's backup through its web proxy.
libcurl quotes a proxy's address that it cannot parse, with the password; that message is dropped.
