# A lack of memory was blamed on process ids, the password or a task

**Found by** a trial at the system's limits, with `prlimit --as` of 400 MiB or less.

| It said | Cause | Fix |
|---|---|---|
| "out of process ids" | A thread without room for its stack is refused with the same `EAGAIN`. | A mapping of two stacks is tried, and the peak of the address space is compared with the limit. |
| "cannot try the password" | scrypt gave one answer for no memory and for no provider. | No memory is thrown as such. |
| "std::bad_alloc" | The exception's own words. | All of these now say that the machine gives too little memory. |
| "a task of kind 146 keeps killing its walker" | A walker's death for lack of memory was the fault of the task that ran. Ten such deaths could also have a file listed as an error. | The walker tells its job why it ends. Its successors run one task at a time, and no task is blamed. After 100 in a row that finish nothing, the job stops, and the run can be resumed. |

Two reservations made it worse, so that 300 MiB failed where 200 worked. Each of the command's threads took a heap with 64 MiB of addresses, and each walker mapped 144 MiB to share with its job. Under a limit the command now has one heap, and below 576 MiB a walker sends copies.

**Cost.** A batch is no longer halved for lack of memory. A kill by the kernel cannot be told from any other, and still counts against the task that ran alone.

**Tests:** the three on memory and stacks in `test_shortage.py`.
