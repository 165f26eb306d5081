//! Sending parts of a file to an unencrypted socket, without copying them.

use std::fs::File;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Sends the bytes, and says how many. It leaves SIGPIPE blocked on this thread.
pub(super) fn send_file(file: &File, runs: &[Range<u64>], mut socket: &TcpStream) -> io::Result<u64> {
    block_sigpipe();
    for Range { mut start, end } in runs.iter().cloned() {
        while let left @ 1.. = (end - start) as usize {
            if let Ok(1..) = rustix::fs::sendfile(socket, file, Some(&mut start), left) {
                continue;
            }
            // The fault may be the socket's, which this write reports, or the file's. The length has been promised,
            // so bytes that can't be read go as zeros, and fail the receiver's check like any other damage.
            let mut rest = vec![0; left];
            let _ = file.read_exact_at(&mut rest, start);
            socket.write_all(&rest)?;
            break;
        }
    }
    Ok(runs.iter().map(|run| run.end - run.start).sum())
}

/// `sendfile` has no flag against the signal, which would kill a C or Fortran node whose backup has died.
fn block_sigpipe() {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: the first call initialises the set, and the old mask may be null.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};

    use super::*;

    #[test]
    fn a_closed_socket_is_an_error_even_where_sigpipe_would_kill() {
        // SAFETY: no handler is installed. This is how a C program starts.
        unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) };
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[1; 100]).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        let sent = std::thread::spawn(move || send_file(&file, &[0..10, 50..100], &socket)).join().unwrap();
        assert_eq!(sent.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
