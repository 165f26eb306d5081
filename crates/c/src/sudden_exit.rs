//! Stands in for the C library's `_exit`, with which a program's exit handler may cut the later handlers off.

use std::ffi::c_int;

/// cbindgen:ignore
#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    ledgerline::before_sudden_exit(status);
    loop {
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

/// cbindgen:ignore
#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    _exit(status)
}
