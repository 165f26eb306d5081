# A stalled repair kept machines for all of their notice

**How it showed.** A stopped run had lost both copies of one part of its save. Any machine with another part then stayed for the whole of its notice.

**Cause.** The repair waited for the missing part, and so never ended, and a machine that a repair uses is not released. But the repair had done all that it could: a node on notice gets a backup that stays at once.

**Fix.** A stalled repair names the draining machines whose parts are all whole on machines that stay, and the leader lets those go. A machine that once had the missing part is not among them.
Moving the nodes was the other option. It would need moves while other nodes are missing, which is when the stall searches the folders by moving nodes itself.

**Test:** `a_machine_on_notice_hands_on_its_part_of_a_save_that_lacks_another`.
