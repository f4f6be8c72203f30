# Cache tags had a different rule on each path

**Found by** testers of mounts, of short nights and of the outside world.

| How it showed | Cause | Fix |
|---|---|---|
| A new tag took saved files out, unlisted, on a night from a log | Only the walk wrote the note | The catch-up writes it too |
| In a user namespace anybody's tag counted | Two stand-ins for unmapped owners were compared | A hidden owner matches nobody |
| A directory that got another owner stayed a cache | Only a change of the tag had it judged again | So does a change of the directory |
| Short nights backed caches up | While closing the tag could not be read, which counted as no tag | It is then judged by its stored copy |
| Any directory named like a restore's staging area was left out, unlisted | Nothing listed it | It is listed every night |

**Cost.** With `--exclude-caches`, one lookup for each directory that has changed.

**Tests.** `CacheTag.*` and `RestoreStaging.*` in `backup_test`; `test_a_tag_of_an_unmapped_owner_does_not_count`.
