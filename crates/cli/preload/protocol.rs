//! What the preloaded library tells the launcher. A record is one of these bytes, a path or a name, and a zero.

/// The library holds this text, and the launcher writes its pipe's path over it.
pub const PIPE_PLACEHOLDER: [u8; 48] = *b"the launcher puts the path of its pipe here.....";

/// The program is about to open a file that exists, for reading.
pub const READS: u8 = b'r';
/// It is about to open one that exists, for reading and writing.
pub const UPDATES: u8 = b'u';
/// It makes a file, or empties it.
pub const MAKES: u8 = b'm';
/// It opens one that exists for writing, and may leave it as it is.
pub const WRITES: u8 = b'w';
/// It gives a file a second name.
pub const LINKS: u8 = b'h';
/// It makes or removes a name, which may be a link's or a folder's.
pub const NAMES: u8 = b'n';
/// It moves a file or a folder away.
pub const MOVES: u8 = b'o';
/// It asks about a file that exists.
pub const FINDS: u8 = b'f';
/// It asks about or opens a file that does not exist.
pub const MISSES: u8 = b'x';
/// It lists a folder.
pub const LISTS: u8 = b'l';
/// Python lists a folder to import from it.
pub const SEEKS_MODULES: u8 = b'i';
/// GDAL lists the folder of a file that it opens.
pub const SEEKS_SIDECARS: u8 = b'g';
/// It starts an executable.
pub const STARTS: u8 = b's';
/// It starts one with an environment that won't load the library.
pub const HIDES: u8 = b'z';
/// It goes where it can't be heard, which the record names.
pub const LEAVES: u8 = b'q';
/// It has loaded an executable or a library.
pub const LOADS: u8 = b'e';
/// It asks for an environment variable.
pub const ASKS: u8 = b'v';
