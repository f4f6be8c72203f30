# An interrupted `key passwd` left the old password valid, and out of sight

**Found by** a tester who took a versioned bucket away for 8 s during the command.

**How it showed.** The repeat said "wrong password", and `key list` showed only the new key. But the old password still opened the old version.

**Cause.** A key first got a delete marker, and only then lost its versions.

**Fix.** The versions go first. So wherever the command stops, the key is either gone, or still listed and good for the repeat. A marker hides only a version that cannot be deleted.
`key list` names every key that lies behind one, such as those that release 0.5.0 has left.

**Cost.** Up to four more requests for each object of a key.

**Tests.** `test_key_versions.py` looks at the bucket before each deletion.
