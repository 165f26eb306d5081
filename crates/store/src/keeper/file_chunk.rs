//! Sending a chunk from the tiles file to an unencrypted socket, without copying it.

use std::fs::File;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::heap::Blob;
use crate::{Piece, Store};

/// Each run takes a packet of its own, so a chunk that is scattered over more is better copied.
const MOST_RUNS: usize = 16;

/// Where the bytes of a [`crate::Request::Put`] lie.
pub(super) struct FileChunk {
    file: Arc<File>,
    runs: Vec<Range<u64>>,
    /// Keeps the runs from being reused.
    _blobs: Vec<Arc<Blob>>,
}

impl FileChunk {
    /// Finds pieces of the node's own saves, if they are all there, in few runs of a real file.
    pub fn find(store: &Store, pieces: &[Piece]) -> Option<Self> {
        let shelf = store.shelf(store.me.node);
        let blobs: Vec<_> = pieces.iter().map(|piece| shelf.likeliest(piece.key)).collect::<Option<_>>()?;
        let parts = pieces.iter().zip(&blobs).flat_map(|(piece, blob)| blob.runs(piece.start as _, piece.len as _));
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (offset, part) in parts {
            match runs.last_mut() {
                Some(last) if last.end == offset => last.end += part.len() as u64,
                _ => runs.push(offset..offset + part.len() as u64),
            }
        }
        let file = shelf.heap.fs.descriptor(&shelf.heap.name)?;
        (runs.len() <= MOST_RUNS).then_some(Self { file, runs, _blobs: blobs })
    }

    /// Sends the bytes, and says how many. It leaves SIGPIPE blocked on this thread.
    pub fn send(&self, mut socket: &TcpStream) -> io::Result<u64> {
        block_sigpipe();
        for Range { mut start, end } in self.runs.iter().cloned() {
            while let left @ 1.. = (end - start) as usize {
                if let Ok(1..) = rustix::fs::sendfile(socket, &*self.file, Some(&mut start), left) {
                    continue;
                }
                // The fault may be the socket's, which this write reports, or the file's. The length has been promised,
                // so bytes that can't be read go as zeros, and fail the receiver's check like any other damage.
                let mut rest = vec![0; left];
                let _ = self.file.read_exact_at(&mut rest, start);
                socket.write_all(&rest)?;
                break;
            }
        }
        Ok(self.runs.iter().map(|run| run.end - run.start).sum())
    }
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
        let chunk = FileChunk { file: Arc::new(file), runs: vec![0..10, 50..100], _blobs: Vec::new() };
        let sent = std::thread::spawn(move || chunk.send(&socket)).join().unwrap();
        assert_eq!(sent.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
