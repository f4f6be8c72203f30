# A site's commands could read the password

**Found by** a tester of access. With `-p /dev/fd/7`, the commands that list changes or make views inherited that descriptor.

**Cause.** Sheaf's own descriptors close when a program starts, but those that it has inherited do not. Only the environment was cleared of secrets.

**Fix.** A site's command gets its three standard descriptors and no other (`closeOtherDescriptors`, which simfs already had).

**Cost.** A command can no longer use a descriptor of the script that has started Sheaf.

**Test.** `test_a_command_inherits_no_descriptor_that_leads_to_the_password`.
