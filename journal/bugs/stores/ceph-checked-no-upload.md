# Nothing checked an upload to Ceph

**Found by** a relay that flipped one bit of a part on its way to a real gateway, 16.2.15. The backup and a plain `check` exited with 0, and the file could not be restored.

**Cause.** Parts are sent unsigned, since a SHA-256 costs as much as all else that is done to their bytes. Their CRC32C was the only guard. Ceph's gateway ignores that header before release 20, and an answer without its echo passed for a good one.

**Rule.** A write counts as checked only if the server confirms the CRC32C, or the body is signed, or it carries an MD5. Each process starts with the CRC32C, and keeps to the MD5 once an answer lacks the confirmation.

| What lacks it | What is done again |
|---|---|
| The start of an upload, whose answer names the algorithm | That empty upload is aborted, and another begins. No part is sent twice. |
| A part, as from an older gateway behind the same balancer | The part, with both headers, since the upload has named its algorithm |
| A plain PUT | Nothing if its body was signed, as it is over http or when small. Otherwise the PUT. |

| Other options | Why not |
|---|---|
| An MD5 for all servers | 1.5 CPU seconds a GB, also where the CRC32C works |
| Both headers until the server is known | A server may refuse two checksums in one request |
| To learn it only from the first part | Each process would send one part twice in each run, up to 8 MiB for each of its uploads in flight |
| To tell Ceph by its `Server` header | It sends none before Reef, and other servers ignore the CRC32C too |

**Test.** `test_a_part_whose_crc_is_not_confirmed_is_stored_under_an_md5`. With the real gateway, the flipped part is refused and sent again.
