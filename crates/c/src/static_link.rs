//! Lets a Fortran program be linked with `-static`.
//!
//! Its runtime refers weakly to these functions, and calls them all if the program has threads, as every one with this
//! library has. A static link takes from the C library only what something refers to strongly.

pub fn link_thread_functions() {
    std::hint::black_box([
        libc::pthread_cond_broadcast as *const (),
        libc::pthread_cond_destroy as *const (),
        libc::pthread_cond_init as *const (),
        libc::pthread_cond_wait as *const (),
        libc::pthread_getspecific as *const (),
        libc::pthread_join as *const (),
        libc::pthread_key_delete as *const (),
        libc::pthread_mutex_destroy as *const (),
        libc::pthread_mutex_init as *const (),
        libc::pthread_mutex_trylock as *const (),
        libc::pthread_rwlock_rdlock as *const (),
        libc::pthread_rwlock_unlock as *const (),
        libc::pthread_rwlock_wrlock as *const (),
    ]);
}
