//! Closing a descriptor in a wrapper's process, which is the only time that a supervisor traces one.

use std::mem;

use nix::libc::{self, c_uint};

/// Says whether it worked. It fails if the thread has just been killed.
fn request(request: c_uint, thread: u32, data: usize) -> bool {
    // SAFETY: this crate's requests take a number, or the address of a thread's registers.
    unsafe { libc::syscall(libc::SYS_ptrace, request, thread, 0_usize, data) == 0 }
}

#[cfg(target_arch = "x86_64")]
fn registers(thread: u32) -> Option<libc::user_regs_struct> {
    // SAFETY: it holds only numbers.
    let mut registers: libc::user_regs_struct = unsafe { mem::zeroed() };
    request(libc::PTRACE_GETREGS, thread, &raw mut registers as usize).then_some(registers)
}

#[cfg(target_arch = "x86_64")]
fn set_registers(thread: u32, registers: &libc::user_regs_struct) -> bool {
    request(libc::PTRACE_SETREGS, thread, &raw const *registers as usize)
}

/// Has a process that waits in a system call close a descriptor, and then wait on. Nothing happens if it can't be traced.
#[cfg(target_arch = "x86_64")]
pub(crate) fn close_in(process: u32, descriptor: u32) {
    const SYSCALL_BYTES: u64 = 2;
    // The signal that has stopped it, or 0 for this function's own stop. Its end is left for the supervisor's own wait.
    let stop = |request_that_stops| {
        // SAFETY: all zeros are a valid `siginfo_t`, and the call fills it in.
        let status = request(request_that_stops, process, 0).then(|| unsafe {
            let mut event: libc::siginfo_t = mem::zeroed();
            libc::waitid(libc::P_PID, process, &mut event, libc::WEXITED | libc::WNOWAIT);
            (event.si_code == libc::CLD_TRAPPED).then(|| event.si_status())
        })??;
        Some(if status & 0xff == libc::SIGTRAP || status >> 8 != 0 { 0 } else { status })
    };
    if !request(libc::PTRACE_SEIZE, process, 0) {
        return;
    }
    let mut signal = stop(libc::PTRACE_INTERRUPT);
    if let Some(before) = registers(process).filter(|it| signal == Some(0) && it.orig_rax as i64 >= 0) {
        let (rip, rax, rdi) = (before.rip - SYSCALL_BYTES, libc::SYS_close as u64, descriptor.into());
        set_registers(process, &libc::user_regs_struct { rip, rax, rdi, orig_rax: u64::MAX, ..before });
        signal = stop(libc::PTRACE_SINGLESTEP);
        set_registers(process, &before);
    }
    request(libc::PTRACE_DETACH, process, signal.unwrap_or(0) as usize);
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn close_in(_process: u32, _descriptor: u32) {}
