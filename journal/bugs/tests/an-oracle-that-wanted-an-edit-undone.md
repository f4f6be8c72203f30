# An oracle that wanted an edit undone

**How it was known.** `simulate nights --seed 9300021` failed with "21 has other attributes". The trace showed that a user had edited file 21, that the target still held the edit,
and that the restore told of eight kept files for eight edits. So the product was right.

**The cause.** No rename is conditional, so an edit may be lost between the last look at a name and the move that replaces it. The mock target lists the files whose ctime moved in that gap,
and for those the oracle demands the snapshot's version. But the restore itself moves the ctime of an old file with several names, when it replaces two of them at once.
That put the file on the list. It lived on under its last name, where it was edited three seconds later.

| Option | Verdict |
|---|---|
| Accept either version of a listed file | It is weaker. The same mistake would still excuse a restore that had really undone this edit. |
| **List a file only when the move takes its last name** | Users edit only files with one name, so no other move can lose an edit. It excuses fewer files than before. |

The list also outlived a loss of power that took the move back. No seed had shown that. It is now lost with the move. The message names the attributes that differ.
