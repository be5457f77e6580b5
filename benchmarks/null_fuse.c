// The upper limit of FUSE: a file system that discards writes and returns zeros. Every name is a regular file,
// except that those starting with "new" are missing until they are created, and are never cached.
// Build: cc -O2 -o null_fuse null_fuse.c $(pkg-config --cflags --libs fuse3)
// Usage: null_fuse MOUNT_POINT [FUSE_OPTION...] (runs in the foreground until unmounted)
#define FUSE_USE_VERSION 312
#include <err.h>
#include <errno.h>
#include <fuse_lowlevel.h>
#include <stddef.h>
#include <string.h>

enum { MAX_REQUEST_BYTES = 1 << 20 };

static struct stat get_attributes(fuse_ino_t inode) {
    return (struct stat){.st_ino = inode, .st_nlink = 1, .st_size = 1L << 40, .st_mode = inode == FUSE_ROOT_ID ? S_IFDIR | 0755 : S_IFREG | 0644};
}

static void handle_init(void *user_data, struct fuse_conn_info *connection) {
    connection->max_write = MAX_REQUEST_BYTES;
    connection->max_background = 64;
    connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
}

static fuse_ino_t hash_name(const char *name) {
    fuse_ino_t inode = 5381;
    while (*name) inode = inode * 1000003 + *name++;
    return inode;
}

static void handle_create(fuse_req_t request, fuse_ino_t parent, const char *name, mode_t mode, struct fuse_file_info *file) {
    fuse_reply_create(request, &(struct fuse_entry_param){.ino = hash_name(name), .attr = get_attributes(hash_name(name))}, file);
}

static void handle_flush(fuse_req_t request, fuse_ino_t inode, struct fuse_file_info *file) {
    fuse_reply_err(request, 0);
}

static void handle_lookup(fuse_req_t request, fuse_ino_t parent, const char *name) {
    if (!strncmp(name, "new", 3)) {
        fuse_reply_err(request, ENOENT);
        return;
    }
    fuse_ino_t inode = hash_name(name);
    fuse_reply_entry(request, &(struct fuse_entry_param){.ino = inode, .attr = get_attributes(inode), .attr_timeout = 3600, .entry_timeout = 3600});
}

static void handle_getattr(fuse_req_t request, fuse_ino_t inode, struct fuse_file_info *file) {
    struct stat attributes = get_attributes(inode);
    fuse_reply_attr(request, &attributes, 3600);
}

static void handle_setattr(fuse_req_t request, fuse_ino_t inode, struct stat *attributes, int mask, struct fuse_file_info *file) {
    handle_getattr(request, inode, file);
}

static void handle_open(fuse_req_t request, fuse_ino_t inode, struct fuse_file_info *file) {
    file->direct_io = 1;
    fuse_reply_open(request, file);
}

static void handle_read(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset, struct fuse_file_info *file) {
    static char zeros[MAX_REQUEST_BYTES];
    fuse_reply_buf(request, zeros, size);
}

static void handle_write(fuse_req_t request, fuse_ino_t inode, const char *data, size_t size, off_t offset, struct fuse_file_info *file) {
    fuse_reply_write(request, size);
}

static void handle_fsync(fuse_req_t request, fuse_ino_t inode, int data_only, struct fuse_file_info *file) {
    fuse_reply_err(request, 0);
}

int main(int argc, char **argv) {
    if (argc < 2) errx(2, "usage: null_fuse MOUNT_POINT [FUSE_OPTION...]");
    const struct fuse_lowlevel_ops operations = {
        .init = handle_init, .lookup = handle_lookup, .getattr = handle_getattr, .setattr = handle_setattr,
        .open = handle_open, .read = handle_read, .write = handle_write, .fsync = handle_fsync,
        .create = handle_create, .flush = handle_flush};
    struct fuse_args arguments = FUSE_ARGS_INIT(argc - 1, argv + 1);
    struct fuse_session *connection = fuse_session_new(&arguments, &operations, sizeof operations, NULL);
    if (!connection || fuse_session_mount(connection, argv[1])) errx(1, "cannot mount %s", argv[1]);
    struct fuse_loop_config *configuration = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(configuration, 16);
    return fuse_session_loop_mt(connection, configuration) != 0;
}
